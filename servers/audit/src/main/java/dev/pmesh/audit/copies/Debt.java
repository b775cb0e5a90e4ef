package dev.pmesh.audit.copies;

import dev.pmesh.policy.internal.review.Growth;
import dev.pmesh.protocol.wire.Waiver;
import java.util.List;

/**
 * What one version added to sources, while its earlier copies are not yet known to be settled.
 *
 * @param waivers those given for that version and for later ones
 */
public record Debt(Growth growth, List<Waiver> waivers) {}
