package loadgen

import (
	"strings"
	"time"
)

// regression replaces a fraction of the traces of baseFlow with failingFlow, from startOffset on.
type regression struct {
	baseFlow, failingFlow int32
	startOffset           time.Duration
	fraction              float64
}

// buildDemoCatalog returns the flows of a small web shop whose checkout starts to fail after 40 seconds.
func buildDemoCatalog() *catalog {
	getProduct := newDemoCall("catalog", "Catalog/GetProduct", "SELECT products")
	getStock := newDemoCall("inventory", "Inventory/GetStock", "SELECT stock")
	getCart := newDemoCall("cart", "Cart/GetCart", "SELECT cart_items")
	getQuote := newDemoCall("shipping", "Shipping/GetQuote", "computeShippingCost")
	recommend := newDemoCall("recommendation", "Recommendation/ListProducts", "rankProducts").addCalls(getProduct)
	roots := []*call{
		newHealthCheckCall("storefront"),
		newDemoRoute("GET /products/{id}", getProduct, getStock),
		newCheckoutRoute(getCart, false),
		newDemoRoute("GET /", recommend),
		newDemoRoute("GET /search", newDemoCall("search", "Search/FindProducts", "parseQuery", "SELECT products")),
		newDemoRoute("POST /cart/items", newDemoCall("cart", "Cart/AddItem", "INSERT cart_items").addCalls(getStock)),
		newDemoRoute("GET /cart", getCart, getProduct, getQuote),
		newDemoRoute("GET /cart", getCart, getProduct, getProduct, getQuote),
		newDemoRoute("GET /products/{id}", getProduct, getStock, recommend),
		newDemoRoute("POST /login", newDemoCall("accounts", "Accounts/LogIn", "SELECT users", "INSERT sessions")),
		newDemoRoute("GET /orders", newDemoCall("checkout", "Checkout/ListOrders", "SELECT orders")),
		newDemoRoute("POST /orders/{id}/refund", newDemoCall("checkout", "Checkout/CancelOrder", "UPDATE orders").
			addCalls(newDemoCall("payment", "Payment/Refund", "INSERT refunds"))),
	}
	result := newCatalog()
	result.setZipfFlowCount(len(roots) - 1)
	for _, root := range append(roots, newCheckoutRoute(getCart, true)) {
		result.addFlow(root)
	}
	result.regression = &regression{
		baseFlow: 2, failingFlow: int32(len(roots)), startOffset: 40 * time.Second, fraction: 0.2,
	}
	result.computeShares()
	return result
}

// newCheckoutRoute returns the checkout flow. If isFailed, the charge times out and no confirmation is sent.
func newCheckoutRoute(getCart *call, isFailed bool) *call {
	charge := newDemoCall("payment", "Payment/Charge", "validateCard", "INSERT charges")
	order := newDemoCall("checkout", "Checkout/CreateOrder", "INSERT orders").addCalls(getCart, charge)
	root := newDemoRoute("POST /checkout", order)
	if !isFailed {
		order.addCalls(newDemoCall("email", "Email/SendConfirmation", "renderTemplate"))
	}
	for _, spec := range []*operationSpec{&root.entry, &order.entry, &charge.entry, &charge.local[1]} {
		spec.isFailed = isFailed
	}
	return root
}

func newDemoRoute(name string, outgoing ...*call) *call {
	return &call{service: "storefront", entry: operationSpec{kind: kindHTTPServer, name: name}, outgoing: outgoing}
}

// newDemoCall returns an RPC. An element of localNames is a database statement if it contains a space.
func newDemoCall(service, name string, localNames ...string) *call {
	result := &call{service: service, entry: operationSpec{kind: kindRPCServer, name: name}}
	for _, localName := range localNames {
		kind := kindInternal
		if strings.Contains(localName, " ") {
			kind = kindDatabase
		}
		result.local = append(result.local, operationSpec{kind: kind, name: localName})
	}
	return result
}

func (c *call) addCalls(outgoing ...*call) *call {
	c.outgoing = append(c.outgoing, outgoing...)
	return c
}
