package dev.pmesh.weaver.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.weaver.MeshFixture;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quartz.DisallowConcurrentExecution;
import org.quartz.JobBuilder;
import org.quartz.JobDataMap;
import org.quartz.JobDetail;
import org.quartz.PersistJobDataAfterExecution;
import org.quartz.Scheduler;
import org.quartz.impl.DirectSchedulerFactory;

@Timeout(60)
class JobDataTest extends MeshFixture {
  @PersistJobDataAfterExecution
  @DisallowConcurrentExecution
  interface Remembering extends org.quartz.Job {}

  @Test
  @SuppressWarnings("UnnecessaryStringBuilder") // The job appends to it.
  void whatAJobChangesInsideItsStoredDataHasItsLabel() throws Exception {
    mesh.apply(POLICY.replace("sources:", "sources:\n  \"route:scheduled\": [basics]"));
    DirectSchedulerFactory.getInstance().createVolatileScheduler(1);
    Scheduler quartz = DirectSchedulerFactory.getInstance().getScheduler();
    quartz.start();
    try {
      JobDetail fixed = add(quartz, "a text");
      fire(quartz, fixed, data -> readReligion());
      fire(quartz, fixed, data -> assertHoldsOnlyBasics());

      JobDetail growing = add(quartz, new StringBuilder());
      fire(quartz, growing, data -> ((StringBuilder) data).append(readReligion()));
      fire(
          quartz,
          growing,
          data -> {
            assertHoldsReligion();
            assertThat(data).hasToString("a faith");
          });
    } finally {
      quartz.shutdown(true);
    }
  }

  static JobDetail add(Scheduler quartz, Object value) throws Exception {
    JobDataMap data = new JobDataMap(Map.of("value", value));
    JobDetail job = JobBuilder.newJob(Remembering.class).setJobData(data).storeDurably().build();
    quartz.addJob(job, false);
    return job;
  }

  private void fire(Scheduler quartz, JobDetail job, Consumer<Object> work) throws Exception {
    Object[] value = new Object[1];
    FutureTask<?> outcome = new FutureTask<>(() -> work.accept(value[0]), null);
    quartz.setJobFactory(
        (fired, same) ->
            context -> {
              value[0] = context.getJobDetail().getJobDataMap().get("value");
              outcome.run();
            });
    request(
        () -> {
          quartz.triggerJob(job.getKey());
          outcome.get();
        });
  }
}
