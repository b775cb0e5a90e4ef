package dev.pmesh.weaver.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.testkit.contract.TransferContract.Step;
import dev.pmesh.weaver.MeshFixture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quartz.JobBuilder;
import org.quartz.JobDetail;
import org.quartz.Scheduler;
import org.quartz.TriggerBuilder;
import org.quartz.impl.DirectSchedulerFactory;

@Timeout(60)
class JobsTest extends MeshFixture {
  private void list(String route) {
    mesh.apply(POLICY.replace("sources:", "sources:\n  \"route:" + route + "\": [basics]"));
  }

  private void runAsJob(Scheduler quartz, Step inRequest, Runnable work) throws Exception {
    FutureTask<?> outcome = new FutureTask<>(work, null);
    quartz.setJobFactory((fired, same) -> context -> outcome.run());
    request(
        () -> {
          inRequest.run();
          JobDetail job = JobBuilder.newJob(org.quartz.Job.class).build();
          quartz.scheduleJob(job, TriggerBuilder.newTrigger().startNow().build());
          outcome.get();
        });
  }

  @Test
  void aQuartzJobHasItsOwnZoneWithTheLabelOfThoseWhoSchedule() throws Exception {
    DirectSchedulerFactory.getInstance().createVolatileScheduler(1);
    Scheduler quartz = DirectSchedulerFactory.getInstance().getScheduler();
    quartz.start();
    try {
      runAsJob(quartz, () -> {}, this::assertHasNoZone);
      list("scheduled");
      runAsJob(
          quartz,
          () -> {},
          () -> {
            readReligion();
            assertHoldsReligion();
          });
      runAsJob(quartz, () -> {}, this::assertHoldsOnlyBasics);
      runAsJob(quartz, this::readReligion, this::assertHoldsReligion);
      runAsJob(
          quartz,
          () -> {},
          () -> {
            boolean raised = Zone.current().label().covers(religion);
            ExpectedFailure.of("libraries-share-labels", () -> assertThat(raised).isFalse());
          });
    } finally {
      quartz.shutdown();
    }
  }

  @Test
  void aJobsSourceIsNotTheDataOfAMemberWhoScheduledOne() throws Exception {
    mesh.apply(POLICY + "consent: {ads: opt_out}\n");
    mesh.withdraw(7, "ads");
    try (Job job = Job.begin(Custody.NONE, "home", enforcer.consent().of(42))) {
      assertBlocked(() -> sendTo("ads"));
      assertThat(sendTo("ranker")).containsExactly("basics");
    }
  }
}
