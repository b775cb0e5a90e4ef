/**
 * Questions about a policy or a change to it: what differs, who must approve, where data may go.
 */
package dev.pmesh.policy.internal.review;
