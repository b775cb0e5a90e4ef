package dev.pmesh.promisecheck.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.net.httpserver.HttpServer;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Recorder;
import dev.pmesh.promisecheck.history.Rules;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Stock programs behind sidecars. They run in the check's own process, and outlive those. */
public record Programs(Site site, Recorder recorder) {
  /** Answers each post with something that was made from all posts so far, until interrupted. */
  public void model() throws IOException, InterruptedException {
    AtomicInteger learnt = new AtomicInteger();
    HttpServer server = HttpServer.create(site.socket(Site.web(Rules.MODEL)), 0);
    server.createContext(
        "/",
        exchange -> {
          Payload data =
              Payload.parse(new String(exchange.getRequestBody().readAllBytes(), US_ASCII));
          recorder.add(Kind.DELIVERED, Hop.SIDECAR, Rules.MODEL, data, data.sent(), "");
          byte[] answer =
              Payload.of(learnt.updateAndGet(all -> all | data.truth())).text().getBytes(US_ASCII);
          exchange.sendResponseHeaders(200, answer.length);
          exchange.getResponseBody().write(answer);
          exchange.close();
        });
    server.start();
    try {
      Thread.currentThread().join();
    } finally {
      server.stop(0);
    }
  }

  /** Consumes the events with Kafka's own client, until interrupted. */
  public void trainer() {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            site.address(Rules.TRAINER),
            "group.id",
            Rules.TRAINER,
            "auto.offset.reset",
            "earliest",
            "session.timeout.ms",
            6000,
            "heartbeat.interval.ms",
            1000,
            "request.timeout.ms",
            5000);
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of(Rules.TOPIC));
      while (true) {
        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofSeconds(1))) {
          // The client reads ahead, so all that is known of the check is that it followed the send.
          Payload data = Payload.parse(record.value());
          recorder.add(Kind.DELIVERED, Hop.TOPIC, Rules.TRAINER, data, data.sent(), "");
        }
      }
    }
  }
}
