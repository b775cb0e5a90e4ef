package dev.pmesh.tidewell.traffic;

import java.util.SplittableRandom;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.apache.commons.rng.sampling.distribution.SharedStateDiscreteSampler;

/** Zipf ranks from 0, drawn from a caller's generator so that one instance serves all threads. */
final class Zipf {
  private final SharedStateDiscreteSampler prototype;

  Zipf(int count, double exponent) {
    prototype =
        RejectionInversionZipfSampler.of(new SplittableRandom(0)::nextLong, count, exponent);
  }

  int draw(SplittableRandom random) {
    return prototype.withUniformRandomProvider(random::nextLong).sample() - 1;
  }
}
