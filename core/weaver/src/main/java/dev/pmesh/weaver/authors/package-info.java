/** Says whose code a class is. */
package dev.pmesh.weaver.authors;
