/** Labels that are kept beside objects which pass between requests. */
package dev.pmesh.weaver.marks;
