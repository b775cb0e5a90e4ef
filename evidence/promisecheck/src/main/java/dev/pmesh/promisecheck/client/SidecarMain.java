package dev.pmesh.promisecheck.client;

import dev.pmesh.enforcer.internal.carry.JavaAgent;
import dev.pmesh.promisecheck.history.Rules;
import dev.pmesh.sidecar.Sidecar;
import dev.pmesh.sidecar.program.Owner;

/** Runs the sidecar of one of the {@link Programs}. Arguments: site as JSON, credentials. */
public final class SidecarMain {
  private SidecarMain() {}

  public static void main(String[] args) {
    ProcessHandle check = ProcessHandle.current().parent().orElseThrow();
    JavaAgent.doWithout();
    ServiceMain.live(
        args,
        (site, enforcer) -> {
          Sidecar sidecar = new Sidecar(enforcer, Owner.process(check));
          if (enforcer.service().equals(Rules.MODEL)) {
            sidecar.serveHttp(
                site.socket(Rules.MODEL), site.socket(Site.web(Rules.MODEL)).getPort());
          } else {
            sidecar.kafka(site.socket(Rules.TRAINER).getPort(), site.brokers());
          }
        });
  }
}
