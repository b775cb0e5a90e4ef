/** Gives a new thread what its starter holds. */
package dev.pmesh.weaver.threads;
