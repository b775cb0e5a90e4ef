/** The audit in the policy's names, as the command line and the console both show it. */
package dev.pmesh.audit.report;
