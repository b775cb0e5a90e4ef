/** A warden's part of the audit: it takes records in, repairs its copy and answers queries. */
package dev.pmesh.audit;
