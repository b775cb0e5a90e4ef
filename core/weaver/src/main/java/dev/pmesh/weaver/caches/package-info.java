/** Labels the entries of caches, whichever library keeps them. */
package dev.pmesh.weaver.caches;
