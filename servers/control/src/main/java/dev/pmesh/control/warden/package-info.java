/** A running warden. */
package dev.pmesh.control.warden;
