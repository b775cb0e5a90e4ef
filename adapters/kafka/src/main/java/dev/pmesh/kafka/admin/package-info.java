/** An operator's work on brokers: topics, ACLs and decisions about unlabelled records. */
package dev.pmesh.kafka.admin;
