package dev.pmesh.promisecheck.client;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.exits.FileSink;
import dev.pmesh.kafka.GuardedKafka;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Offer;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Rules;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import javax.sql.DataSource;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Members' visits, on their way through a topic, a cache and a table to a sink that needs consent.
 */
record Offers(Service service) {
  private static final String SAVE =
      "INSERT INTO visitors VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET visit = excluded.visit";

  /** The origin never says whose a visit is. Only its key does. */
  void produce(DataSource database) {
    var producer = kafka().producer(new StringSerializer(), new StringSerializer());
    service.repeat(
        "visit",
        0.25,
        random -> {
          long visit = random.nextLong(1L << 62);
          try (Scope request = service.enter(Rules.BASIC)) {
            var unused =
                producer.send(
                    new ProducerRecord<>(Offer.TOPIC, "" + Offer.member(visit), "" + visit));
          }
        });
    service.repeat("save a visit", 0.05, random -> save(database, random.nextLong(1L << 62)));
  }

  private void save(DataSource database, long visit) {
    try (Scope request = service.enter(Rules.BASIC);
        Connection connection = database.getConnection();
        PreparedStatement save = connection.prepareStatement(SAVE)) {
      save.setLong(1, Offer.member(visit));
      save.setLong(2, visit);
      save.executeUpdate();
    } catch (SQLException e) {
      service.failed(Hop.OFFER, Offer.TABLE, new Payload(visit, Rules.BASIC, Event.now()), e);
    }
  }

  void relay(DataSource database, Path records) throws IOException {
    FileSink sink = FileSink.open(service.enforcer(), Offer.SINK, records.resolve(Offer.FILE));
    Cache<Long, Long> lastVisits = CacheBuilder.newBuilder().build();
    var unused =
        kafka()
            .consumer(
                service.name() + "." + Offer.TOPIC,
                new StringDeserializer(),
                new StringDeserializer())
            .topics(Offer.TOPIC)
            .start(
                record -> {
                  long visit = Long.parseLong(record.value());
                  lastVisits.put(Offer.member(visit), visit);
                  offer(sink, visit);
                });
    service.repeat(
        "remind",
        0.25,
        random -> {
          try (Scope request = service.enter(0)) {
            Long visit = lastVisits.getIfPresent(random.nextLong(Offer.MEMBERS));
            if (visit != null) {
              offer(sink, visit);
            }
          }
        });
    service.repeat(
        "look up", 0.05, random -> lookUp(database, sink, random.nextLong(Offer.MEMBERS)));
  }

  private void lookUp(DataSource database, FileSink sink, long member) {
    try (Scope request = service.enter(0);
        Connection connection = database.getConnection();
        PreparedStatement read =
            connection.prepareStatement("SELECT visit FROM visitors WHERE id = ?")) {
      read.setLong(1, member);
      ResultSet row = read.executeQuery();
      if (row.next()) {
        offer(sink, row.getLong(1));
      }
    } catch (SQLException e) {
      service.failed(Hop.OFFER, service.name(), new Payload(member, Rules.BASIC, Event.now()), e);
    }
  }

  private void offer(FileSink sink, long visit) {
    Payload data = new Payload(visit, Rules.BASIC, Event.now());
    try {
      sink.writeLine(data.text());
    } catch (RuntimeException e) {
      service.failed(Hop.OFFER, Offer.SINK, data, e);
    }
  }

  private GuardedKafka kafka() {
    return service.site().kafka(service.enforcer());
  }
}
