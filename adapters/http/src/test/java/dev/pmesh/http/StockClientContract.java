package dev.pmesh.http;

import dev.pmesh.http.clients.StockClients;
import java.net.URI;
import org.junit.jupiter.params.Parameter;

/** Each stock client keeps the guarded one's contract. */
abstract class StockClientContract extends HttpContractTest {
  @Parameter Binding binding;
  private StockClients stock;

  @Override
  protected void start() throws Exception {
    super.start();
    Binding.startAll();
    stock = StockClients.over(receivers.client());
  }

  @Override
  protected void stop() {
    stock.close();
    super.stop();
  }

  @Override
  void post(URI uri, String payload) throws Exception {
    binding.post(uri, payload);
  }
}
