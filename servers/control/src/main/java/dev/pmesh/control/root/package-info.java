/** A running root: its incarnations, its services and its part in applying a policy. */
package dev.pmesh.control.root;
