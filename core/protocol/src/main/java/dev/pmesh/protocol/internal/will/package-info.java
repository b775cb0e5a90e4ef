/** Proof that an enforcer has died, so that no fence waits for its reserve. */
package dev.pmesh.protocol.internal.will;
