/**
 * Plain exits, where labels end: files, logs and peers without an enforcer. No later check guards
 * them, so each write is a {@link dev.pmesh.enforcer.exits.HandOver}.
 */
package dev.pmesh.exits;
