import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.kafka.GuardedKafka;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Scanner;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Takes the model's URL, and then lines such as "call edit-faith ann quaker" or "emit ...". */
public final class Gateway {
  public static void main(String[] args) throws Exception {
    URI model = URI.create(args[0]);
    try (Enforcer enforcer = Enforcer.fromEnvironment();
        var producer =
            new GuardedKafka(enforcer, System.getenv("PMESH_KAFKA"))
                .producer(new StringSerializer(), new StringSerializer())) {
      HttpClient client = MeshHttpClient.newBuilder(enforcer).service("model", model).build();
      for (Scanner lines = new Scanner(System.in); lines.hasNextLine(); ) {
        String[] words = lines.nextLine().split(" ", 3);
        try (Scope request = enforcer.enter(words[1])) {
          if (words[0].equals("emit")) {
            producer.send(new ProducerRecord<>("edits", words[2])).get();
          } else {
            var post = HttpRequest.newBuilder(model).POST(BodyPublishers.ofString(words[2]));
            client.send(post.build(), BodyHandlers.discarding());
          }
        } catch (FlowException | IOException | ExecutionException e) {
          System.out.println(e.getMessage());
        }
      }
    }
  }
}
