/** Whose an item is and how its label is kept, for every store. Nothing here permits a transfer. */
package dev.pmesh.enforcer.internal.store;
