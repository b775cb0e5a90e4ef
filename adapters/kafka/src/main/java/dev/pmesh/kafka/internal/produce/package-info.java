/** Checks, seals and sends records, in transactions or not. */
package dev.pmesh.kafka.internal.produce;
