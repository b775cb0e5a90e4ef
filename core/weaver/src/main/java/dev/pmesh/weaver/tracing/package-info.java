/** Carries labels with OpenTelemetry's spans and log records. */
package dev.pmesh.weaver.tracing;
