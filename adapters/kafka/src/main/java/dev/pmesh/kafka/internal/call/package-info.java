/** One call of a handler, and all that must end before its input is done. */
package dev.pmesh.kafka.internal.call;
