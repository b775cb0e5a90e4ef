package dev.pmesh.tidewell.run;

import dev.pmesh.tidewell.plan.RunOptions;
import dev.pmesh.tidewell.plan.Site;
import org.jspecify.annotations.Nullable;

/**
 * What one machine is asked to run.
 *
 * @param delay seconds by which its second 0 follows that of the site or the meeting
 */
record Job(RunOptions options, Site site, @Nullable Meeting meeting, double delay) {
  static final String FILE = "job.json";
  static final String SHARE_FILE = "share.json";
}
