/** Labels the values of thread locals. */
package dev.pmesh.weaver.locals;
