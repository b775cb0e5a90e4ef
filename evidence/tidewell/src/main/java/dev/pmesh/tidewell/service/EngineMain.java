package dev.pmesh.tidewell.service;

import com.google.common.net.HostAndPort;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.query.QueryEngine;
import dev.pmesh.tidewell.plan.Json;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.plan.RunFolder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;

/** One node of the query engine. Arguments: the run's folder, its number, its credentials. */
public final class EngineMain {
  private EngineMain() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    RunFolder folder = new RunFolder(Path.of(args[0]));
    Plan plan = folder.plan();
    int number = Integer.parseInt(args[1]);
    HostAndPort address = HostAndPort.fromString(plan.engines().get(number));
    Enforcer enforcer = Enforcer.connect(Path.of(args[2]), plan.control());
    QueryEngine engine =
        QueryEngine.start(
            enforcer,
            Postgres.dataSource(
                plan.shards().get(plan.warehouseShardOf(number)), enforcer.credentials()),
            new InetSocketAddress(address.getHost(), address.getPort()),
            QueryEngine.DEFAULT_CONNECTIONS);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  engine.close();
                  enforcer.close();
                }));
    Json.write(folder.readyFile(Plan.engineName(number)), ProcessHandle.current().pid());
    Thread.currentThread().join();
  }
}
