/** Keeps a library's own state from spreading labels, by the facts in that library's folder. */
package dev.pmesh.weaver.libraries;
