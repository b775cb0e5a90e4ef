/** A record's label, and what the policy says of its topic. */
package dev.pmesh.kafka.internal.label;
