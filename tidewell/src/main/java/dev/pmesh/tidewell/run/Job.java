package dev.pmesh.tidewell.run;

import dev.pmesh.tidewell.plan.RunOptions;
import dev.pmesh.tidewell.plan.Site;
import org.jspecify.annotations.Nullable;

/** What one machine is asked to run. */
record Job(RunOptions options, Site site, @Nullable Meeting meeting) {
  static final String FILE = "job.json";
  static final String SHARE_FILE = "share.json";
}
